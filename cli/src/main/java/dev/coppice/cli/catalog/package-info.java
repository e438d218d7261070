/** The commands for collections, fields and aliases. */
@NullMarked
package dev.coppice.cli.catalog;

import org.jspecify.annotations.NullMarked;
