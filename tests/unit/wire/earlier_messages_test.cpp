// Each file of old_data/ is the outline of `Message` in a release. Never remake one.
#include <gtest/gtest.h>

#include <fstream>

#include "outline.h"
#include "wire/message.h"

namespace freezeframe {
namespace {

// The end of `old`, from where `now` departs from it. Structs and variants may grow at their ends.
std::string_view departure(std::string_view old, std::string_view now) {
  for (; !old.empty(); old.remove_prefix(1), now.remove_prefix(1)) {
    if (old[0] == '}' || old[0] == '>') {
      for (int depth = 0; !now.empty() && (depth > 0 || now[0] != old[0]); now.remove_prefix(1)) {
        if (now[0] == '{' || now[0] == '<') ++depth;
        if (now[0] == '}' || now[0] == '>') --depth;
      }
    }
    if (!now.starts_with(old[0])) break;
  }
  return old;
}

TEST(EarlierMessages, MayOnlyGrowAtTheirEnds) {
  EXPECT_EQ(departure("{4<{8}{}>1}", "{4<{8[{1}]}{2}{4}>1(8)}"), "");
  EXPECT_EQ(departure("{4[1]}", "{48[1]}"), "[1]}");
  EXPECT_EQ(departure("{48}", "{4}"), "8}");
  EXPECT_EQ(departure("<{4}{8}>", "<{4}{1}{8}>"), "8}>");
}

TEST(EarlierMessages, KeepEveryFieldInItsPlace) {
  std::string now;
  add_outline<Message>(now);
  for (const char* file :
       {OLD_DATA "/messages-0.1.0", OLD_DATA "/messages-0.6.0", OLD_DATA "/messages-0.10.0"}) {
    std::string old;
    std::getline(std::ifstream(file), old, '\0');
    ASSERT_FALSE(old.empty()) << file;
    EXPECT_EQ(departure(old, now), "") << file;
  }
}

}  // namespace
}  // namespace freezeframe
