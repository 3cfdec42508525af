// D10. Which process a writer's message came from. Writers share credentials, and a process may
// dial again at any time, so neither the certificate nor the connection can tell.
#pragma once

#include "wire/message.h"

namespace freezeframe::runtime {

// Drawn once by each process, and told only to the nodes that it dials.
std::uint64_t own_secret();

// Anyone may see it, and nobody can work out the secret. Zero for none.
WriterId writer_with(std::uint64_t secret);

// Replaces whatever the sender has put there.
void name_writer(Message& message, WriterId writer);

}  // namespace freezeframe::runtime
