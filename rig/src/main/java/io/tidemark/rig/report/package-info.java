/** Turns a folder of traces into a verdict, figures, time series and plots. */
package io.tidemark.rig.report;
