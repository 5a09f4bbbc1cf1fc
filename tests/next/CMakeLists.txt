# build/tests/next stands for a later release. It is the shipped libraries, with this folder's
# messages.cpp in place of the product's and a few calls diverted by the linker.
set(diverted
  LINK_VERSIONS=_ZN2lh4wire13link_versionsEv
  DOOR_VERSIONS=_ZN2lh4wire13door_versionsEv
  UNDERSTOOD=_ZNK2lh4wire19UncheckedExtensions10understoodESt16initializer_listINS0_12ExtensionTagEE
  FRAME_STREAM=_ZN2lh11FrameStreamC1ESt10unique_ptrINS_6SocketESt14default_deleteIS2_EENS_10CipherPairE
  SUBSCRIBE=_ZN2lh10RosterView9subscribeESt8functionIFvvEE
  SET=_ZN2lh4wire19UncheckedExtensions3setENS0_12ExtensionTagESt4spanIKhLm18446744073709551615EE
  DECIDE=_ZN2lh6decideERKNS_6RosterESt4spanIKNS_4wire12SignedReportELm18446744073709551615EE
  CAPABILITIES=_ZN2lh16own_capabilitiesEv
  SOFTWARE_VERSION=_ZN2lh16software_versionEv)

altered_program(next ${diverted})
