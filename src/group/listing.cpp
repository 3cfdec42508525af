#include "group/listing.h"

namespace freezeframe::protocol {
namespace {

// The directory repeats it at least every two seconds.
constexpr Duration lasts = std::chrono::seconds(7);

}  // namespace

// A dataset only grows, and messages may overtake each other.
void Listing::tell(const Listed& told, Duration now) {
  listed_.sensors = std::max(listed_.sensors, told.sensors);
  if (told.groups.size() >= listed_.groups.size()) listed_.groups = told.groups;
  until_ = now + lasts;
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

void Listing::describe_only(std::uint64_t sensors) {
  std::vector<LayoutRun>& runs = listed_.layouts;
  while (!runs.empty() && raw(runs.back().first) >= sensors) runs.pop_back();
  listed_.described = sensors;
}

}  // namespace freezeframe::protocol
