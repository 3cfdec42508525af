#include "group/row_tag.h"

#include <gtest/gtest.h>

#include <functional>
#include <set>

namespace freezeframe::protocol {
namespace {

TEST(RowTag, ChangesWithTheKeyTheGroupAndAllThatARowVouchesFor) {
  const RowKey key{1, 2};
  const Row row{.epoch = {.view = {0, {NodeId{0}, NodeId{1}}}}, .entries = {{StreamId{1}, 0, 5}}};
  const std::vector<std::function<void(Row&)>> changes{
      [](Row& each) { each.from = NodeId{1}; },
      [](Row& each) { ++each.epoch.term.counter; },
      [](Row& each) { ++each.epoch.view.number; },
      [](Row& each) { each.epoch.view.members.pop_back(); },
      [](Row& each) { each.entries[0].stream = StreamId{2}; },
      [](Row& each) { ++each.entries[0].mark; },
      [](Row& each) { ++each.entries[0].held; },
      [](Row& each) { each.entries.clear(); },
      [](Row& each) { each.sealed += Duration{1}; },
      [](Row& each) { each.any_two = true; },
  };
  std::set<RowTag> tags{tag_of(row, GroupId{0}, key), tag_of(row, GroupId{1}, key),
                        tag_of(row, GroupId{0}, {1, 3}), tag_of(row, GroupId{0}, {2, 2})};
  for (const auto& change : changes) {
    Row other = row;
    change(other);
    tags.insert(tag_of(other, GroupId{0}, key));
  }
  EXPECT_EQ(tags.size(), 4 + changes.size());

  Row later = row;
  later.clock += Duration{1};
  EXPECT_EQ(tag_of(later, GroupId{0}, key), tag_of(row, GroupId{0}, key));
}

TEST(RowTag, CoversTheSums) {
  const auto tag = [](std::uint64_t sum) {
    return tag_of({.entries = {{StreamId{1}, 0, 5, RunningSum{sum}}}}, GroupId{0}, {1, 2});
  };
  EXPECT_NE(tag(7), tag(9));
}

}  // namespace
}  // namespace freezeframe::protocol
