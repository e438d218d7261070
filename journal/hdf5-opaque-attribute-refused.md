# `import` refused an HDF5 file with an opaque attribute

**Found by** a tester (a model). One `np.void` attribute on the root or on the vectors gave "cannot read HDF5".

**Cause.** h5py writes an opaque type with a tag of length 0. jhdf 0.13.0 expects a terminating null byte in it, and then fails to parse the whole object header.

**Options.** Catching the exception does not help, since the object is needed. Correcting the bytes on their way to the library needs a second parser of object headers, and their checksums.

**Fix.** The module `formats` has its own `io.jhdf.object.datatype.OpaqueDataType`, which skips the tag. The jar excludes the library's class.

**Cost.** That class must follow jhdf's `DataType`, and should go once jhdf is fixed. The tests of unreadable groups now use a virtual dataset, as an opaque one is readable.

**Test.** `test_hdf5_file_with_opaque_attributes_is_imported`.
