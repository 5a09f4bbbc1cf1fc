#define LH_MESSAGE(Type) template struct Codec<Type>
#include "wire/messages.h"
