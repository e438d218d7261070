/** Error messages for malformed JSON, shared by the file readers and the HTTP gateway. */
@NullMarked
package dev.coppice.formats.json;

import org.jspecify.annotations.NullMarked;
