#include "base/glob.h"

#include <fnmatch.h>
#include <gtest/gtest.h>

#include <random>

namespace freezeframe {
namespace {

TEST(Glob, ACharacterIsOneHoweverManyBytesItHas) {
  EXPECT_TRUE(glob_matches("S?d", "Süd"));
  EXPECT_FALSE(glob_matches("S??d", "Süd"));
  EXPECT_TRUE(glob_matches("S[äöü]d", "Süd"));
  EXPECT_FALSE(glob_matches("S[!ü]d", "Süd"));
  EXPECT_TRUE(glob_matches("*[а-я]?", "север7"));
  EXPECT_FALSE(glob_matches("*??", "北"));
}

TEST(Glob, AgreesWithTheCLibraryOnAscii) {
  constexpr std::array parts{"a",   "b",    "/",    "*",     "?",     "\\*",
                             "]",   "[ab]", "[!a]", "[]-b]", "[a-]",  "[[:digit:]b]",
                             "\\[", "-",    "1",    "[^1]",  "[\\]]", "[b-a]"};
  constexpr std::string_view letters = "ab/*]-1[";
  std::mt19937 random(1);
  int matches = 0;
  for (int round = 0; round < 50'000; ++round) {
    std::string glob;
    std::string name;
    for (auto left = random() % 5; left > 0; --left) glob += parts.at(random() % parts.size());
    for (auto left = random() % 5; left > 0; --left) name += letters[random() % letters.size()];
    const bool expected = fnmatch(glob.c_str(), name.c_str(), 0) == 0;
    ASSERT_EQ(glob_matches(glob, name), expected) << glob << " on " << name;
    matches += expected ? 1 : 0;
  }
  EXPECT_GT(matches, 1000);
  EXPECT_TRUE(glob_matches("bus[1*", "bus[12"));
}

TEST(Glob, OnlyPatternsAreLimited) {
  using Globs = std::vector<std::string>;
  EXPECT_TRUE(check_patterns(Globs(5000, "north/relay")));
  EXPECT_TRUE(check_patterns(Globs(1000, "north/*")));
  EXPECT_FALSE(check_patterns(Globs(1001, "north/*")));
  EXPECT_FALSE(check_patterns(Globs(1, std::string(1025, '*'))));
  EXPECT_FALSE(check_patterns(Globs(5, "*[" + std::string(1000, ':'))));
}

}  // namespace
}  // namespace freezeframe
