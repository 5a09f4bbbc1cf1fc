#pragma once

// Every header that has an LH_MESSAGE.
#include "wire/agreement.h"
#include "wire/chain.h"
#include "wire/descriptor.h"
#include "wire/directory.h"
#include "wire/door.h"
#include "wire/feed.h"
#include "wire/fork.h"
#include "wire/hop.h"
#include "wire/instance.h"
#include "wire/intro.h"
#include "wire/key_notice.h"
#include "wire/link.h"
#include "wire/pressure.h"
#include "wire/session.h"
