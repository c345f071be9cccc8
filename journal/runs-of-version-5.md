# Runs of version 5 beside version 4

[The manual](../docs/performance.md) has the method, the commands and the verdicts. There were two sittings on 32 EPYC cores: 16c53bf4 on a busy host, and then 8c6cb6ce on a quiet one.

- **`peak` meets both targets at the median, but not in every run.** Four of six runs took about 9 cores. Two took 12 or more, and one of those was quiet. We did not look for the cause.
- **Three times `peak` fell seconds behind twice,** while the host took 140 and 174 processor seconds. It took at most 30 from b988c235. A steady shortage does not reproduce it: confined to 22 cores, e054f54e had a p99 of 66 and 25 ms, against 122 and 112.
- **Quiet topics cost 13.9 cores in their one quiet run,** as they did before `peak` became cheaper. The other two had a p99 of 346 and 1,158 ms, and were not profiled.
- **The long run on disk is at half of `peak`,** because a short trial at the full rate fell behind. The host took 419 processor seconds from that trial, so it says little about the disk.

A line has the MB/s taken and offered, and the ack's and the end-to-end p50/p99/p99.9 in ms. Then come the longest gap, the generator's lag and cores, the brokers' cores, and the largest broker's memory.
`u` is the most MB unsealed in each half, `P` stands between the number of PUTs and their size, and `st` is the processor seconds lost to the host. `ok` means that every record matched, with no error and nothing shed.

## On a quiet host

```text
b988c235, round 1
peak 300/300 13.6/26.7/32.2 e2e15.3/29.2/35.4 gap45 lag3.2 gen9.4c 19.69c 697MB u890>852 3226P1.19MB ok st2
peak-4threads 300/300 14.3/27.2/34.1 e2e18.1/35.9/45.0 gap54 lag5.7 gen9.0c 20.55c 675MB u846>857 3219P1.19MB ok st0
thrice-4threads 913/900 77.8/1567.7/4415.5 e2e141.7/10756.1/12173.3 gap1394 lag8.4 gen8.0c 19.06c 1520MB u1131>1145 8986P1.30MB ok st4
peak-jump 900/900 52.7/150.3/211.6 e2e73.5/6217.7/7589.9 gap198 lag6.6 gen8.9c 19.49c 1282MB u2309>1059 8506P1.30MB ok st0
peak-kill 300/300 12.5/35.5/261.9 e2e14.8/38.4/315.6 gap350 lag2.8 gen9.2c 18.75c 1099MB u829>714 3935P1.01MB ok st1
peak-thin-links 55/75 8.9/12951.6/14917.6 e2e15.2/16842.8/18546.7 gap15484 lag1.3 gen5.7c 13.91c 1347MB u867>919 1261P0.79MB ok st0
peak-thin-disks 75/75 7.8/10.6/14.8 e2e11.0/17.0/20.6 gap22 lag1.0 gen6.2c 17.64c 578MB u831>869 884P1.11MB ok st1
tenth-fleet 30/30 4.9/7.8/11.9 e2e58.7/95.0/100.4 gap37 lag0.5 gen4.1c 16.30c 494MB u403>517 732P0.22MB ok st0

8c6cb6ce, round 1
peak 300/300 6.0/9.6/10.8 e2e9.9/16.3/18.0 gap19 lag0.5 gen5.9c 9.14c 1036MB u846>827 792P4.87MB ok st0
peak-thrice 901/900 12.0/24.8/33.2 e2e15.6/34.6/49.7 gap51 lag2.7 gen9.0c 17.97c 1381MB u869>909 2118P5.48MB ok st0
peak-jump 900/900 12.5/29.3/40.4 e2e16.3/46.1/68.3 gap55 lag2.7 gen8.9c 17.76c 1397MB u1007>821 2037P5.46MB ok st1
peak-kill 300/300 6.2/10.8/101.0 e2e10.0/17.6/107.8 gap156 lag0.6 gen7.1c 10.49c 1570MB u835>691 868P4.67MB ok st0
peak-thin-links 75/75 7.1/32.8/41.5 e2e11.3/496.1/780.8 gap85 lag0.9 gen7.1c 13.70c 921MB u897>1004 178P4.30MB ok st1
peak-thin-disks 75/75 6.3/9.4/12.2 e2e10.1/16.2/17.8 gap18 lag0.4 gen3.6c 7.50c 982MB u842>818 203P4.49MB ok st0
tenth-fleet 30/30 4.6/7.9/17.4 e2e20.9/38.6/45.5 gap30 lag0.3 gen3.2c 8.69c 671MB u410>523 31P5.20MB ok st0

b988c235, round 2
peak 300/300 13.7/27.6/33.3 e2e15.4/29.4/35.2 gap48 lag3.0 gen9.4c 19.47c 663MB u815>823 3228P1.19MB ok st1
peak-4threads 300/300 12.2/24.0/30.0 e2e15.9/32.1/41.2 gap56 lag4.9 gen8.6c 20.36c 684MB u831>820 3218P1.19MB ok st0
thrice-4threads 903/900 52.2/171.5/225.2 e2e82.1/10928.1/12484.6 gap179 lag9.3 gen8.4c 20.06c 1412MB u1137>1008 8842P1.31MB ok st0
peak-jump 900/900 43.6/103.9/143.4 e2e57.7/5103.6/5742.6 gap131 lag6.5 gen8.9c 19.33c 1257MB u1295>991 8604P1.29MB ok st1
peak-kill 300/300 11.6/28.4/130.1 e2e13.8/31.7/154.2 gap215 lag2.7 gen9.0c 18.32c 1011MB u828>749 4027P1.00MB ok st0
peak-thin-links 74/75 9.0/2156.5/3158.0 e2e14.7/7581.7/8478.7 gap3737 lag1.7 gen6.6c 15.66c 879MB u830>931 983P0.99MB ok st0
half-peak-on-kafka 150/150 398.6/507.4/543.2 e2e388.6/498.9/536.6 gap342 lag2.2 gen2.2c 25.14c 3630MB ok st0

8c6cb6ce, round 2
peak 300/300 6.0/9.7/11.2 e2e9.9/16.4/18.6 gap22 lag0.5 gen6.0c 9.29c 1032MB u842>819 792P4.88MB ok st1
peak-thrice 901/900 14.8/40.2/57.5 e2e19.7/58.4/83.1 gap63 lag3.3 gen8.9c 18.04c 1378MB u914>948 2108P5.49MB ok st0
peak-jump 900/900 12.8/36.0/60.9 e2e16.6/55.1/103.9 gap73 lag3.0 gen8.8c 17.79c 1382MB u1109>1004 2023P5.50MB ok st1
peak-kill 300/300 6.2/10.7/88.0 e2e10.1/17.5/97.8 gap140 lag0.6 gen7.2c 10.62c 1366MB u844>699 854P4.62MB ok st1
peak-thin-links 75/75 7.1/30.3/39.4 e2e11.3/342.5/699.9 gap86 lag0.9 gen7.2c 13.77c 970MB u901>1004 176P4.32MB ok st0

b988c235, round 3
peak 301/300 17.5/36.4/51.0 e2e19.1/40.6/55.5 gap76 lag4.6 gen9.4c 19.20c 708MB u875>834 3202P1.19MB ok st13
peak-4threads 300/300 25.6/80.0/107.3 e2e31.7/108.2/151.2 gap134 lag12.1 gen8.7c 19.70c 804MB u839>861 3179P1.21MB ok st6
thrice-4threads 882/900 88.4/2969.6/6361.1 e2e170.5/11255.8/12779.5 gap911 lag8.3 gen7.9c 18.39c 1442MB u1208>1091 8590P1.33MB ok st14
peak-jump 900/900 71.6/319.2/410.6 e2e105.4/7192.6/8650.8 gap303 lag7.9 gen8.4c 18.43c 1474MB u1793>1114 8357P1.32MB ok st9
peak-kill 300/300 16.7/43.8/87.6 e2e18.4/51.1/119.7 gap165 lag3.4 gen9.2c 17.88c 964MB u890>692 3985P1.00MB ok st6

8c6cb6ce, round 3
peak 300/300 6.6/13.9/25.3 e2e10.3/19.3/32.4 gap42 lag0.8 gen7.3c 11.96c 1083MB u837>815 796P4.85MB ok st2
peak-thrice 902/900 26.1/71.9/94.7 e2e37.2/3141.6/3596.3 gap103 lag5.4 gen8.5c 18.07c 1728MB u1011>937 2085P5.57MB ok st2
peak-jump 900/900 11.4/26.3/39.5 e2e14.9/39.2/66.2 gap65 lag2.3 gen8.7c 17.23c 1407MB u1014>873 2031P5.47MB ok st1
peak-kill 300/300 6.1/10.5/92.4 e2e10.0/17.6/128.6 gap147 lag0.5 gen6.9c 10.23c 1457MB u862>703 861P4.63MB ok st0

five minutes with the logs on disk
b988c235 150/150 13.0/38.5/55.4 e2e17.0/44.4/64.6 gap435 lag8.3 gen7.1c 16.28c 760MB u883>935 42560P1.17MB ok st5
8c6cb6ce 150/150 6.3/10.3/14.0 e2e10.2/16.7/20.0 gap185 lag0.5 gen4.8c 9.33c 1092MB u909>904 10688P4.63MB ok st12
```

| the ceiling on `bulk` | ack p99 in ms, at the MB/s offered |
|---|---|
| b988c235 | 21 at 1,060; 75 at 1,188; 2,095 at 1,256; 2,359 at 1,330 |
| 8c6cb6ce | 41 at 1,460; 42 at 1,636; 1,922 at 1,730; 1,845 at 1,832 |

## On a busy host

```text
b988c235, round 1
peak-twentieth 15/15 7.0/8.2/9.4 e2e10.5/15.4/16.1 gap23 lag0.4 gen2.3c 10.57c 326MB u234>367 ok st28
peak 301/300 16.3/34.3/42.3 e2e18.0/40.8/53.8 gap65 lag3.6 gen9.1c 18.50c 734MB u871>845 3221P1.19MB ok st49
peak-at-623b8b2 300/300 19.7/49.2/69.4 e2e26.1/64.3/85.7 gap103 lag11.9 gen9.3c 14.34c 546MB u881>896 244P18.68MB ok st83
peak-events 329/328 17.7/79.2/112.5 e2e20.8/113.1/192.8 gap126 lag4.0 gen8.7c 18.51c 837MB u2772>2774 1004P1.03MB ok st37
peak-keyed 301/300 26.1/71.0/94.7 e2e28.5/99.8/148.5 gap143 lag9.0 gen9.9c 17.57c 1002MB u928>918 3401P1.28MB ok st9
peak-thrice 897/900 83.3/476.2/609.3 e2e138.1/10272.8/11780.1 gap398 lag7.6 gen7.9c 17.50c 1635MB u1276>1185 8726P1.33MB ok st30
twice-peak-on-3 601/600 48.5/145.7/186.0 e2e62.7/1191.9/1658.9 gap123 lag2.7 gen5.7c 12.53c 1442MB u548>463 5933P1.32MB ok st35
half-peak 150/150 6.3/15.7/22.8 e2e10.0/19.8/26.8 gap39 lag1.1 gen3.9c 9.22c 708MB u273>274 1658P1.19MB ok st16
half-peak-on-27 150/150 22.1/65.4/84.4 e2e41.5/91.5/108.8 gap129 lag17.8 gen7.7c 22.28c 554MB u1921>1911 1518P1.10MB ok st5
lone 0/0 0.5/1.0/1.4 e2e4.6/8.6/9.1 gap3 lag0.0 gen0.1c 1.40c 99MB u1>3 ok st0

16c53bf4, round 1
peak-twentieth 15/15 6.5/8.1/8.9 e2e9.8/15.2/16.5 gap11 lag0.5 gen1.6c 4.47c 425MB u236>367 ok st2
peak 300/300 9.6/20.4/27.5 e2e13.2/27.8/36.0 gap46 lag3.2 gen7.1c 12.64c 1111MB u838>815 786P4.89MB ok st82
beside-light 300/300 6.7/15.6/22.6 e2e10.5/22.5/31.5 gap34 lag1.4 gen6.7c 11.48c 1099MB u812>808 801P4.83MB ok st9
peak-quiet-topics 300/300 12.4/346.4/523.0 e2e16.4/378.4/543.7 gap401 lag7.6 gen7.6c 16.68c 1237MB u925>812 789P4.96MB ok st38
peak-events 328/328 11.7/32.8/48.1 e2e15.8/45.6/64.1 gap79 lag4.8 gen7.0c 13.68c 1459MB u1212>1506 761P1.33MB ok st80
peak-keyed 300/300 7.9/17.5/24.6 e2e11.4/23.7/32.1 gap40 lag2.4 gen9.5c 13.41c 1237MB u871>886 872P5.01MB ok st24
peak-thrice 902/900 14.3/42.1/61.1 e2e18.6/62.5/96.1 gap73 lag4.2 gen8.4c 16.49c 1401MB u967>886 2094P5.52MB ok st9
twice-peak-on-3 601/600 14.6/28.6/35.5 e2e18.6/39.8/51.6 gap44 lag3.7 gen7.5c 13.29c 1298MB u376>422 1501P5.20MB ok st33
half-peak 150/150 5.8/9.3/11.0 e2e9.7/16.0/18.0 gap16 lag0.4 gen4.1c 6.46c 733MB u273>262 428P4.66MB ok st0
half-peak-on-27 150/150 7.2/15.0/20.5 e2e10.9/20.4/26.2 gap33 lag2.2 gen7.8c 17.08c 826MB u2004>1857 332P4.87MB ok st5
lone 0/0 0.4/1.0/1.3 e2e0.6/1.2/1.6 gap5 lag0.0 gen0.2c 1.38c 117MB u2>3 ok st0

b988c235, round 2
peak-twentieth 15/15 7.0/8.9/10.8 e2e10.6/15.6/16.9 gap35 lag0.7 gen2.3c 10.40c 324MB u233>361 ok st8
peak 300/300 18.8/45.4/60.7 e2e21.1/56.4/76.0 gap90 lag5.2 gen9.0c 18.21c 732MB u890>857 3210P1.19MB ok st31
peak-at-623b8b2 300/300 12.3/51.9/86.1 e2e16.8/66.6/104.5 gap143 lag9.2 gen9.3c 15.63c 489MB u888>801 243P18.74MB ok st40
peak-events 328/328 15.4/40.3/52.3 e2e18.0/54.0/73.9 gap61 lag3.3 gen8.9c 18.68c 824MB u2633>2831 1002P1.02MB ok st4
peak-keyed 301/300 27.8/80.7/111.7 e2e29.7/106.6/158.1 gap159 lag10.8 gen9.9c 17.88c 970MB u936>964 3401P1.26MB ok st8
peak-thrice 907/900 43.5/119.3/171.4 e2e59.8/8429.6/9330.7 gap138 lag6.6 gen8.5c 18.77c 1288MB u1144>1066 9047P1.29MB ok st5
twice-peak-on-3 602/600 24.1/45.0/57.8 e2e29.5/65.3/79.9 gap60 lag1.0 gen6.2c 13.45c 1286MB u475>479 6095P1.28MB ok st1
half-peak 150/150 5.7/9.0/12.4 e2e9.4/15.6/18.3 gap30 lag0.4 gen3.6c 8.15c 673MB u264>293 1656P1.19MB ok st0
half-peak-on-27 150/150 17.8/61.7/82.4 e2e34.3/76.5/93.0 gap125 lag17.4 gen7.4c 22.76c 558MB u1942>1895 1532P1.09MB ok st0
lone 0/0 0.5/1.1/1.3 e2e4.5/8.5/8.9 gap2 lag0.0 gen0.1c 1.38c 99MB u2>3 ok st0

16c53bf4, round 2
peak-twentieth 15/15 6.3/7.6/8.4 e2e9.6/14.9/15.6 gap11 lag0.4 gen1.4c 3.59c 422MB u238>369 ok st0
peak 300/300 5.9/9.6/11.2 e2e9.9/16.3/18.1 gap19 lag0.5 gen6.0c 9.16c 1068MB u835>802 791P4.89MB ok st0
beside-light 300/300 5.8/9.4/10.8 e2e9.8/16.1/18.2 gap18 lag0.5 gen6.0c 10.09c 1116MB u925>832 794P4.87MB ok st0
peak-quiet-topics 291/300 9.7/1158.1/1655.8 e2e14.8/1163.3/1659.9 gap1164 lag8.4 gen6.3c 13.39c 1271MB u875>877 764P4.89MB ok st75
peak-events 328/328 13.0/31.6/40.8 e2e17.5/43.7/59.7 gap59 lag4.9 gen6.6c 13.25c 1425MB u1434>1448 746P1.38MB ok st136
peak-keyed 300/300 20.0/83.5/119.1 e2e26.7/108.2/155.9 gap170 lag12.0 gen8.2c 11.79c 1304MB u946>880 866P5.00MB ok st145
peak-thrice 810/900 56.7/6119.4/7008.3 e2e85.8/6565.9/7184.4 gap6120 lag26.8 gen6.9c 13.77c 3143MB u3825>5069 1430P5.58MB ok st140
twice-peak-on-3 601/600 18.1/37.0/46.3 e2e22.8/51.7/68.1 gap62 lag5.2 gen6.9c 12.65c 1288MB u447>424 1520P5.17MB ok st87
half-peak 150/150 6.3/10.0/12.1 e2e10.0/16.5/18.8 gap18 lag0.6 gen4.4c 7.32c 730MB u284>261 431P4.61MB ok st3
half-peak-on-27 150/150 10.7/28.6/37.4 e2e14.8/33.0/43.6 gap62 lag5.5 gen7.8c 16.55c 825MB u1983>1873 330P4.90MB ok st71
lone 0/0 0.4/1.0/1.4 e2e0.6/1.2/2.7 gap4 lag0.0 gen0.2c 1.54c 119MB u2>3 ok st0

b988c235, round 3
peak-twentieth 15/15 7.4/10.4/13.2 e2e11.1/17.4/23.5 gap20 lag1.2 gen2.5c 11.21c 326MB u234>362 ok st48
peak 300/300 21.7/45.7/59.8 e2e25.1/57.6/76.7 gap81 lag5.4 gen8.9c 17.37c 765MB u891>845 3200P1.20MB ok st58
peak-at-623b8b2 300/300 13.5/29.4/44.2 e2e18.3/40.5/55.1 gap75 lag6.5 gen9.5c 15.50c 511MB u901>727 243P18.75MB ok st48
peak-events 329/328 22.0/61.0/82.8 e2e24.9/84.0/122.4 gap90 lag4.0 gen9.2c 18.89c 831MB u2811>2785 996P1.03MB ok st25
peak-keyed 301/300 34.2/73.4/102.4 e2e35.8/101.7/175.0 gap164 lag11.7 gen9.9c 17.84c 964MB u945>929 3398P1.27MB ok st26
peak-thrice 905/900 67.6/182.8/229.5 e2e99.7/10616.8/12091.4 gap191 lag9.2 gen8.2c 17.98c 1529MB u1561>1099 8926P1.33MB ok st28
twice-peak-on-3 602/600 31.6/68.5/87.2 e2e40.2/397.8/588.8 gap81 lag2.0 gen6.2c 13.37c 1284MB u417>448 6080P1.30MB ok st23
half-peak 150/150 6.0/9.7/12.8 e2e9.6/16.0/20.0 gap21 lag0.4 gen3.9c 8.80c 647MB u304>264 1656P1.19MB ok st0
half-peak-on-27 150/150 19.5/69.2/91.3 e2e34.6/81.0/99.4 gap123 lag18.4 gen7.5c 22.45c 546MB u1934>1860 1530P1.10MB ok st0
lone 0/0 0.5/1.0/1.3 e2e4.6/8.6/9.1 gap2 lag0.0 gen0.1c 1.37c 96MB u2>3 ok st0

16c53bf4, round 3
peak-twentieth 15/15 6.4/7.7/8.6 e2e9.6/14.9/15.7 gap12 lag0.4 gen1.4c 3.66c 430MB u237>368 ok st0
peak 300/300 5.8/9.5/10.9 e2e9.8/16.2/18.3 gap22 lag0.5 gen5.8c 8.89c 1067MB u827>823 793P4.86MB ok st1
beside-light 300/300 5.8/9.4/10.9 e2e9.8/16.2/18.1 gap21 lag0.5 gen6.0c 10.04c 1098MB u854>839 796P4.85MB ok st0
peak-quiet-topics 300/300 6.8/13.5/16.4 e2e10.5/19.3/24.2 gap33 lag0.6 gen7.1c 13.88c 1244MB u872>828 794P4.89MB ok st0
peak-events 328/328 5.9/9.5/11.4 e2e9.8/16.3/18.5 gap18 lag0.5 gen6.2c 9.95c 878MB u876>806 847P1.29MB ok st0
peak-keyed 300/300 7.0/12.2/16.0 e2e10.6/18.1/22.6 gap32 lag1.2 gen9.7c 12.97c 1181MB u953>845 876P5.00MB ok st1
peak-thrice 712/900 1599.5/13361.2/15515.6 e2e1701.9/13623.3/16097.3 gap6439 lag33.8 gen6.7c 13.59c 1981MB u6310>6567 1070P5.99MB ok st174
twice-peak-on-3 607/600 115.6/536.1/651.8 e2e160.0/7204.9/8278.0 gap672 lag12.5 gen5.8c 12.22c 1703MB u680>465 1427P5.68MB ok st121
half-peak 150/150 11.6/23.1/29.3 e2e15.0/30.5/38.5 gap49 lag4.2 gen5.9c 11.21c 774MB u255>354 422P4.64MB ok st90
half-peak-on-27 148/149 48.8/347.6/564.2 e2e73.5/526.8/674.3 gap619 lag79.2 gen5.9c 12.28c 823MB u1924>1905 318P5.00MB ok st254
lone 0/0 1.3/6.8/12.1 e2e2.2/8.3/17.9 gap27 lag0.0 gen0.1c 0.88c 103MB u0>1 ok st15
peak-on-disk-for-15s 309/300 359.9/5550.1/8331.3 e2e537.6/12181.5/14295.0 gap3600 lag154.8 gen4.0c 7.28c 1527MB u2389>3490 592P5.63MB ok st419
```
