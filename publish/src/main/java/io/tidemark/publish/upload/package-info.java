/** Takes in an upload's rows, and works out which of them need not be sent. */
package io.tidemark.publish.upload;
