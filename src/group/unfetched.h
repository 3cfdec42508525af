// E7. The history that a replica's base lists, and that it has yet to fetch.
#pragma once

#include "log/spans.h"
#include "wire/group_messages.h"

namespace freezeframe {

// Whether a replica of this config may take a base without its files.
inline bool lets_files_follow(const Config& config) {
  return config.level >= FeatureLevel::release_0_9 && config.settings.kind == DatasetKind::live;
}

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
