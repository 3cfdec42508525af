#include <gtest/gtest.h>

#include "simulated_directory.h"

namespace freezeframe::directory {
namespace {

TEST(ALateCopyOfARequest, TakesNoEffectOnceThatWasRefused) {
  for (std::uint32_t cut_off = 0; cut_off < 3; ++cut_off) {
    SimulatedDirectory directory(1, 1, 0);
    sim::Process& process = directory.add_client();
    DirectoryClient& client = SimulatedDirectory::client_in(process);
    const auto run = [&](const std::function<void()>& start) {
      process.post(start);
      directory.world().run_for(1ms);
      return directory.world().run_until([&] { return !client.busy(); }, 20s);
    };
    ASSERT_TRUE(run([&] { client.refresh(process.now()); }));
    directory.fabric().block({&process, &directory.node(cut_off), "", true});
    ASSERT_TRUE(run([&] { client.ask(AskChange{DropHold{"live", 1}}, process.now()); }));
    EXPECT_TRUE(std::get<Changed>(*client.answer()).error);

    ASSERT_TRUE(directory.change(AddHold{"live", Instant{1s}, Instant{2s}, "a fault"}));
    directory.fabric().lift_all();
    directory.world().run_for(1s);
    EXPECT_EQ(directory.fetch()->find("live")->holds.size(), 1U);
  }
}

}  // namespace
}  // namespace freezeframe::directory
