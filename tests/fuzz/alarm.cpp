// Any text, as an alarm's stored rule, its URL or its saved state, is understood or refused.
#include "base/check.h"
#include "frontend/triggers/alarm_board.h"
#include "frontend/triggers/alertmanagers.h"

using namespace freezeframe;
using namespace freezeframe::triggers;

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(data, data + size);
  if (const auto rule = AlarmRule::in(text))
    CHECK(AlarmRule::in(rule->as_condition()) == rule, "a rule is stored as it is");
  if (const auto url = parse_alertmanager_url(text))
    CHECK(url->path.starts_with('/'), "a URL has a path");
  const AlarmNotices owed = load_notices(text);
  CHECK(load_notices(save_notices(owed)).size() == owed.size(), "notices are saved whole");
  AlarmBoard board({.where = "v > 5"});
  if (const std::optional<Instant> position = board.load(text)) {
    CHECK(AlarmBoard({}).load(board.save(*position)) == position, "what is saved can be loaded");
    AlarmNotices notices;
    board.advance(*position, notices);
    board.align(
        *position, [](const auto&) {}, notices);
    CHECK(board.raised().empty(), "nothing is raised for a sensor that is not watched");
  }
  return 0;
}
