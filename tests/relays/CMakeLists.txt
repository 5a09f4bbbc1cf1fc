# build/tests/rogue is the whole program, with the linker diverting a few calls to this folder. So
# the shipped binary has no hook, and a rogue that has no orders runs exactly the shipped code.
set(diverted
  SIDE_READ=_ZN2lh4Side4readESt4spanIhLm1024EEm
  SIDE_WRITE=_ZN2lh4Side5writeESt4spanIKhLm18446744073709551615EE
  LAST_HOP=_ZN2lh7LastHopC1ESt10unique_ptrINS_7ChannelESt14default_deleteIS2_EEmNS_5noise9ResponderE
  OPEN_FORK=_ZN2lh10TrunkTable4openERKNS_4wire11CircuitForkERKNS_8ForkKeysERKNS_7ChannelE
  DIRECTORY=_ZN2lh15DirectoryServer6handleESt4spanIKhLm18446744073709551615EESt8functionIFvSt6vectorIhSaIhEEEE
  COLOUR_OF=_ZN2lh9colour_ofERKNS_6TaggedINS_11ServiceRoleELm32EEE)

altered_program(rogue ${diverted})
target_compile_options(rogue PRIVATE -fno-access-control)
