/** How a version is stored and what has become of it: chunk names, manifests and chains. */
package io.tidemark.core.version;
