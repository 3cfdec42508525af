#include "group/agreement.h"

#include <algorithm>

#include "base/check.h"

namespace freezeframe::protocol {

void Agreement::on_row(const Row& row) {
  auto source = std::ranges::find(sources_, row.from, &Source::node);
  if (source == sources_.end()) source = sources_.insert(source, {row.from});
  if (row.epoch.term < source->term) return;
  if (row.epoch.term > source->term) {
    *source = {row.from, row.epoch.term};
    for (const Row::Entry& entry : row.entries) source->streams.push_back({entry.stream});
  }
  if (source->streams.size() != row.entries.size()) return;
  for (std::size_t place = 0; place < row.entries.size(); ++place) {
    const Row::Entry& entry = row.entries[place];
    Claims& claims = source->streams[place];
    if (entry.held <= std::max(claims.matched, claims.last.number)) continue;
    if (entry.sum == unknown_sum) {
      claims.matched = entry.held;
      continue;
    }
    claims.last = {entry.held, entry.sum};
    if (claims.first.number == 0) claims.first = claims.last;
    source->waits = true;
  }
}

void Agreement::advance() {
  if (!state_.current) return;
  if (std::exchange(rewinds_, state_.rewinds) != state_.rewinds) {
    for (Source& source : sources_) {
      for (Claims& claims : source.streams) claims.matched = 0;
    }
  }
  for (Source& source : sources_) {
    if (!source.waits || source.term != state_.current->term) continue;
    source.waits = false;
    for (Claims& claims : source.streams) {
      compare(claims, claims.first);
      compare(claims, claims.last);
      if (claims.first.number == 0) claims.first = claims.last;
      source.waits |= claims.first.number > 0;
    }
  }
}

void Agreement::compare(Claims& claims, BatchSum& claim) {
  if (claim.number == 0 || claim.number > state_.store.appended(claims.stream).count) return;
  if (differ(claim.sum, state_.store.sum_at(claims.stream, claim.number))) {
    RARE_PATH("rows: a peer holds another batch");
    state_.split.insert(claims.stream);
  } else {
    claims.matched = std::max(claims.matched, claim.number);
  }
  claim = {};
}

std::uint64_t Agreement::agreed(const Stream& stream) const {
  if (stream.slot == clock_slot) return UINT64_MAX;
  boost::container::small_vector<std::pair<std::uint64_t, NodeId>, 4> matches;
  for (const Source& source : sources_) {
    if (source.term != state_.current->term) continue;
    const auto claims = std::ranges::lower_bound(source.streams, stream.id, {}, &Claims::stream);
    if (claims != source.streams.end() && claims->stream == stream.id)
      matches.emplace_back(claims->matched, source.node);
  }
  std::ranges::sort(matches, std::greater());
  Nodes holders;
  for (const auto& [matched, node] : matches) {
    holders.push_back(node);
    if (state_.current->is_majority(holders)) return matched;
  }
  return 0;
}

}  // namespace freezeframe::protocol
