// Messages as text, for traces and for naming them in stories.
#pragma once

#include "wire/message.h"

namespace freezeframe::sim {

// Nodes are A, B, C and so on.
std::string show(NodeId node);
std::string show(const Nodes& nodes);
std::string show(const Term& term);
std::string show(const Config& config);
std::string show(const ReplicaStatus& status);

// The name of the message's struct, such as "Install".
std::string_view kind_of(const Message& message);

// Its kind and all its fields.
std::string describe(const Message& message);

}  // namespace freezeframe::sim
