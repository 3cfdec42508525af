#include "runtime/security/serial_numbers.h"

#include <gmock/gmock.h>

namespace freezeframe {
namespace {

using testing::Contains;
using testing::ElementsAre;

TEST(SerialNumbers, EachUsualSpellingGivesTheListedOne) {
  for (const char* text :
       {"0F9A61C07B2D44E1", "f9a61c07b2d44e1", "0xf9a61c07b2d44e1", "0X0F9A61C07B2D44E1",
        "0f:9a:61:c0:7b:2d:44:e1", "00 0f 9a 61 c0 7b 2d 44 e1", "0F-9A-61-C0-7B-2D-44-E1",
        "serial=0F9A61C07B2D44E1\n", "1124318536310539489", "(0xf9a61c07b2d44e1)",
        "1124318536310539489 (0xf9a61c07b2d44e1)", "Serial Number (hex): 0f9a61c07b2d44e1",
        "  Serial Number: 1124318536310539489 (0xf9a61c07b2d44e1)",
        "Serial Number:\n    0f:9a:61:c0:7b:2d:44:e1"}) {
    EXPECT_THAT(serials_spelled_by(text), Contains("0F9A61C07B2D44E1")) << text;
    EXPECT_TRUE(check_revocation(text)) << text;
  }
}

TEST(SerialNumbers, AShortNumberHasOneMeaning) {
  EXPECT_THAT(serials_spelled_by("10"), ElementsAre("10"));
  EXPECT_THAT(serials_spelled_by("10 (0xa)"), ElementsAre("0A"));
}

TEST(SerialNumbers, WhatIsNeitherANumberNorANameIsRefused) {
  for (const char* text : {"", " ", "0x", "0xfg", "11 (0xa)", "serial=", "alice ", "a/b.pem", ":"})
    EXPECT_FALSE(check_revocation(text)) << text;
  for (const char* text : {"alice", "node-1", "serial-reader", "a.b@c"})
    EXPECT_TRUE(check_revocation(text)) << text;
}

}  // namespace
}  // namespace freezeframe
