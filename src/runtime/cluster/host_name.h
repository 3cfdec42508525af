// What tells one machine from another when copies are placed.
#pragma once

#include "runtime/network/address.h"

namespace freezeframe {

// The host of the node that runs here at `address`. It is the address that the name stands for, so
// that aliases and spellings of one machine agree, and the port plays no part. It blocks while a
// name is looked up.
std::string own_host_at(const Address& address);

}  // namespace freezeframe
