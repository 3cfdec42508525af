// What tells one machine from another when copies are placed.
#pragma once

#include "runtime/network/address.h"

namespace freezeframe {

// The host of the node that runs here at `address`. It is the address that the name stands for, so
// that aliases and spellings of one machine agree, and the port plays no part. It blocks while a
// name is looked up.
std::string own_host_at(const Address& address);

// What is the same for each node of this machine, whatever its address.
struct MachineName {
  std::string kernel;
  std::string network;
};

// Empty for a loopback address, each of which stands for a machine in a rehearsal.
MachineName own_machine_at(const std::string& host);

}  // namespace freezeframe
