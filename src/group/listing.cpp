#include "group/listing.h"

namespace freezeframe::protocol {
namespace {

// The directory repeats it at least every two seconds.
constexpr Duration lasts = std::chrono::seconds(7);

// A sound writer's records wait for that long, and every picture with them.
constexpr Duration lasts_in_doubt = std::chrono::milliseconds(500);
constexpr Duration ask_every = lasts_in_doubt / 10;

}  // namespace

// A dataset only grows, and messages may overtake each other.
void Listing::tell(const Listed& told, NodeId teller, Duration now) {
  listed_.sensors = std::max(listed_.sensors, told.sensors);
  if (told.groups.size() >= listed_.groups.size()) listed_.groups = told.groups;
  listed_.others_stable = told.others_stable;
  until_ = now + lasts;
  teller_ = teller;
  doubted_ = false;
  // But a directory that has lost sensors may give their stand-ins other layouts.
  describe_only(std::min(listed_.described, told.sensors));
  if (told.layouts.empty() || raw(told.layouts.front().first) > listed_.described ||
      told.described <= listed_.described) {
    return;
  }
  describe_only(raw(told.layouts.front().first));
  listed_.layouts.insert(listed_.layouts.end(), told.layouts.begin(), told.layouts.end());
  listed_.described = told.described;
}

void Listing::doubt(Duration now) {
  until_ = std::min(until_, now + lasts_in_doubt);
  doubted_ = true;
}

std::optional<NodeId> Listing::take_question(Duration now) {
  if (!doubted_ || now < ask_at_ || now >= until_) return std::nullopt;
  ask_at_ = now + ask_every;
  return teller_;
}

void Listing::describe_only(std::uint64_t sensors) {
  std::vector<LayoutRun>& runs = listed_.layouts;
  while (!runs.empty() && raw(runs.back().first) >= sensors) runs.pop_back();
  listed_.described = sensors;
}

}  // namespace freezeframe::protocol
