#include "node/former_copies.h"

#include <charconv>

#include "base/check.h"
#include "group/given_up.h"
#include "log/spans.h"
#include "node/hosted_group.h"
#include "node/timing.h"

namespace freezeframe {
namespace {

// Further searches are dropped, and their senders repeat them.
constexpr std::size_t listings_max = 16;

std::vector<CopyNumber> copies_of(GroupId group, Disk& disk) {
  const std::string start = folder_of(group) + std::string(former_infix);
  std::vector<CopyNumber> copies;
  for (const std::string& name : disk.list("").value_or(std::vector<std::string>())) {
    if (!name.starts_with(start)) continue;
    std::uint32_t number = 0;
    std::from_chars(name.data() + start.size(), name.data() + name.size(), number);
    if (number > 0 && name == former_folder(group, CopyNumber{number}))
      copies.push_back(CopyNumber{number});
  }
  return copies;
}

// Before the level of 0.9 a forced recovery did not mark where its branch began. And a disk that
// has begun to fetch a later branch has records which its accepted config cannot speak for.
Instant vouched_through(const History& history, const protocol::Vote& vote,
                        const RecordSearch& search) {
  if (!vote.accepted || vote.accepted->level < FeatureLevel::release_0_9 ||
      vote.accepted->recovery.value_or(Recovery()).term != vote.origin.branch) {
    return beginning_of_time;
  }
  return std::min(history.final_under(*vote.accepted).through,
                  protocol::shared_through(vote.accepted->given_up, search.given_up));
}

}  // namespace

void answer_search(History& history, const protocol::Vote& vote, CopyNumber copy, Peer asker,
                   const RecordSearch& search) {
  if (history.blank()) return;
  const Hold shared{beginning_of_time, vouched_through(history, vote, search)};
  history.offer_records(asker, copy, storage::common(storage::merged(search.spans), {shared}));
}

void FormerCopies::on_ask(Peer from, GroupId group, Life life, const AskChunk& ask, Now now) {
  if (!is_known(life)) return;
  if (!ask.search) {
    const auto found = copies_.find({group, *ask.copy});
    if (found == copies_.end() || found->second.marker.life != life || ask.file == current_base)
      return;
    found->second.asked_at = now.steady;
    return found->second.history->on_message(from, ask, now);
  }
  if (listings_ == listings_max) return;
  ++listings_;
  jobs_.run(
      Lane::upkeep, [&disk = disk_, group] { return copies_of(group, disk); },
      [this, from, group, life, search = *ask.search, now](const std::vector<CopyNumber>& numbers) {
        --listings_;
        for (const CopyNumber number : numbers) {
          Copy& copy = open(group, number, now);
          if (copy.marker.life != life) continue;
          RARE_PATH("node: a folder that was set aside answers a search");
          answer_search(*copy.history, copy.vote, number, from, search);
        }
      });
}

// It blocks, as the opening of any replica does.
FormerCopies::Copy& FormerCopies::open(GroupId group, CopyNumber number, Now now) {
  const auto [place, is_new] = copies_.try_emplace({group, number}, network_);
  Copy& copy = place->second;
  if (is_new || copy.history) copy.asked_at = now.steady;
  if (!is_new) return copy;
  auto history = History::open(disk_, workers_, copy.marker, group, former_folder(group, number),
                               copy, shape_);
  if (!history) return copy;
  copy.history = std::move(*history);
  copy.vote = deserialize<protocol::Vote>(copy.history->vote()).value_or(protocol::Vote());
  copy.marker.life = copy.vote.origin.life;
  return copy;
}

Uptime FormerCopies::close_unused(Now now) {
  std::erase_if(copies_, [&](const auto& each) {
    return now.steady >= each.second.asked_at + timing::former_copy_open_for;
  });
  return now.steady + timing::former_copy_open_for;
}

}  // namespace freezeframe
