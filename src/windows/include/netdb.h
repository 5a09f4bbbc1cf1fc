#pragma once

#include "windows/winsock.h"

#define getaddrinfo(...) (lh::start_winsock(), ::getaddrinfo(__VA_ARGS__))
