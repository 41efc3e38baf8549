/**
 * What nodes know of each other beside their health: releases, certificates, callers and the choice
 * of a parent.
 */
package io.tidemark.core.fleet;
