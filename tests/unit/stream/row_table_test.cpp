#include "stream/row_table.h"

#include <gtest/gtest.h>

namespace freezeframe {
namespace {

constexpr NodeId a{0};
constexpr NodeId b{1};
constexpr NodeId c{2};
constexpr StreamId stream{1};
constexpr Term term{1};

const View all{0, {a, b, c}};
const View without_c{1, {a, b}};

Instant seal_of(std::uint64_t batch) { return Instant{std::chrono::milliseconds(batch)}; }

Row row(NodeId from, const View& view, std::uint64_t mark, std::uint64_t held) {
  return {from, {term, view}, {{stream, mark, held}}, seal_of(held)};
}

TEST(RowTable, DeliversOnlyWhatEveryMemberHolds) {
  RowTable rows;
  rows.add(row(a, all, 0, 5));
  rows.add(row(b, all, 0, 4));
  EXPECT_EQ(rows.delivered(stream), 0);
  rows.add(row(c, all, 0, 3));
  EXPECT_EQ(rows.delivered(stream), 3);
  EXPECT_EQ(rows.stable(term), seal_of(3));
  EXPECT_EQ(rows.stable(Term{2}), beginning_of_time);
}

TEST(RowTable, OneStreamsCountsDeliverOnlyWithinAnEpoch) {
  const auto own = [](NodeId from, const View& view, std::uint64_t held) {
    Row two = row(from, view, 0, held);
    two.entries.push_back({StreamId{2}, 0, 7});
    return only_entry_of(two, stream);
  };
  RowTable rows;
  rows.add(own(a, without_c, 3));
  EXPECT_EQ(rows.held_by_members(stream), 0);
  rows.add(own(b, without_c, 1));
  rows.add(own(b, all, 3));
  EXPECT_EQ(rows.held_by_members(stream), 1);
  rows.add(own(b, without_c, 4));
  EXPECT_EQ(rows.held_by_members(stream), 3);
  EXPECT_EQ(rows.held_by_members(StreamId{2}), 0);
}

TEST(RowTable, IgnoresARowThatWasOvertaken) {
  RowTable rows;
  rows.add(row(a, without_c, 0, 5));
  rows.add(row(b, without_c, 0, 5));
  rows.add(row(b, without_c, 0, 2));
  EXPECT_EQ(rows.delivered(stream), 5);
}

TEST(RowTable, NeverCombinesEpochs) {
  RowTable rows;
  rows.add(row(a, without_c, 0, 5));
  rows.add(row(b, all, 0, 5));
  rows.add(row(c, all, 0, 5));
  EXPECT_EQ(rows.delivered(stream), 0);
}

TEST(RowTable, AnEpochIsInForceOnlyOnceEveryMarkIsCovered) {
  RowTable rows;
  rows.add(row(a, without_c, 7, 7));
  rows.add(row(b, without_c, 4, 6));
  EXPECT_FALSE(rows.in_force(term));
  EXPECT_EQ(rows.delivered(stream), 0);
  rows.add(row(b, without_c, 4, 7));
  EXPECT_EQ(rows.delivered(stream), 7);
}

TEST(RowTable, ALearnerHoldsNothingBack) {
  RowTable rows;
  rows.add(row(a, without_c, 0, 5));
  rows.add(row(b, without_c, 0, 5));
  rows.add(row(c, without_c, 0, 1));
  EXPECT_EQ(rows.delivered(stream), 5);
}

Row any_two(Row row) {
  row.any_two = true;
  return row;
}

TEST(RowTable, AMajorityFrontierNeedsTwoReplicasButAnAckNeedsEveryMember) {
  RowTable rows;
  rows.add(any_two(row(a, all, 0, 5)));
  rows.add(any_two(row(b, all, 0, 4)));
  EXPECT_EQ(rows.delivered(stream), 0) << "the term is not known to be committed";
  rows.add(any_two(row(c, all, 0, 1)));
  EXPECT_EQ(rows.delivered(stream), 4);
  EXPECT_EQ(rows.stable(term), seal_of(4));
  EXPECT_EQ(rows.held_by_members(stream), 1);
}

TEST(RowTable, WhatAMajorityMakesStableIsDeliveredThoughALaterTermHasBegun) {
  RowTable rows;
  Row later = any_two(row(a, without_c, 5, 5));
  later.epoch = {Term{2}, all};
  rows.add(later);
  rows.add(any_two(row(a, all, 0, 5)));
  rows.add(any_two(row(b, all, 0, 5)));
  rows.add(any_two(row(c, all, 0, 1)));
  EXPECT_EQ(rows.stable(term), seal_of(5));
  EXPECT_EQ(rows.delivered(stream), 5);
}

TEST(RowTable, AMajorityMaySpanViewsButCountsNoReplicaTwice) {
  RowTable rows;
  rows.add(any_two(row(a, all, 0, 7)));
  rows.add(any_two(row(a, without_c, 7, 8)));
  EXPECT_EQ(rows.delivered(stream), 0);
  rows.add(any_two(row(c, all, 0, 6)));
  EXPECT_EQ(rows.delivered(stream), 6);
  EXPECT_EQ(rows.stable(Term{2}), beginning_of_time);
}

}  // namespace
}  // namespace freezeframe
