/** Loads changes from JSON Lines, in finished or growing files, once even if it is run again. */
package io.tidemark.load;
