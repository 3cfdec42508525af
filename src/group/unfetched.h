// E7. The history that a replica's base lists, and that it has yet to fetch.
#pragma once

#include "log/spans.h"
#include "wire/group_messages.h"

namespace freezeframe {

// Of a Hello or a ReplicaStatus.
template <class Word>
storage::Spans unfetched_by(const Word& word) {
  return word.keeping ? word.keeping->unfetched : storage::Spans();
}

template <class Word>
bool has_unfetched(const Word& word) {
  return word.keeping && !word.keeping->unfetched.empty();
}

}  // namespace freezeframe
