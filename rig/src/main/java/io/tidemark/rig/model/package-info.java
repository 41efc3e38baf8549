/**
 * What every read ought to return: maps of strings, and the five operations as the manual words
 * them. It uses no class of the product, so the two cannot share a mistake. Once built, a model may
 * be asked from any thread.
 */
package io.tidemark.rig.model;
