/** Reads HDF5 files, with jhdf for all but the chunks. */
@NullMarked
package dev.coppice.formats.hdf5;

import org.jspecify.annotations.NullMarked;
